# Reassigning a rack: log first, apply afterwards
