# Placing leaders by their work
