# A gateway URL's password was logged

`url_credential_in_log`. **Found by** an independent model tester, from reading the code.

**How it showed.** The write-ahead log held the user name and password of a gateway URL in plain text, in an entry that is archived. No release had this.

**Cause.** Logged gateway settings copied the URLs unchanged.

**Fix.** A placeholder replaces the user information. A restore takes it from the backup if the scheme and host are the same, and otherwise the node refuses to start until an operator supplies it. The query stays, because it can select an account.

**Test.** `TestCredentialInAGatewayURLIsNotLogged` in `e2e` fails without the fix.
