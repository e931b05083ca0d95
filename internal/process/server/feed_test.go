package server_test

import ()
