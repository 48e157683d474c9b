# The promises, checked again at version 6

A review of the changed tests found that a late write was applied behind a proxy that adds no header.
