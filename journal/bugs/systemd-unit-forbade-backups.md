# The shipped systemd unit forbade backups to a folder

Id: AS5. Status: fixed.

Found by: an independent review of assumptions at `67bf8071`, by reading.

## What a user saw

`backup create --to /mnt/backups` would fail with "Read-only file system", and a node that the timer restarted would lose the variables for S3.

## Cause

`ProtectSystem=strict` leaves only a unit's own folders writable. The unit for a machine read no variables.

## Fix

The unit has `ProtectSystem=full`, and that for a machine reads `/etc/refloat/machine.env`.

## Tests

`SystemdUnitsTest` reads the units, and was seen to fail without either change. The machines that run the tests have no systemd, so the units have still never been run.

## Cost

Outside `/usr`, `/boot`, `/etc` and the home folders, only the rights of the user `refloat` limit where a node writes.
