# One table of rows, with an undo log
