# Weaknesses that were recorded earlier, and have not been run again

Id: K26. Status: open.

No fix has been tried for these yet, and **none has a test that shows it**: each first needs a reproduction that fails every time.

## What a user sees

| id | what happens | what to do | recorded in |
|---|---|---|---|
