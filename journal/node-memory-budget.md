# One memory budget for a node
