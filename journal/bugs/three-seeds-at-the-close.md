# Three seeds of the store failed at the close
