# HBase's admin took what grants hide for missing

Id: NL3. Status: fixed.

Found by: an independent test of the clients under grants, at cluster version 13.

## What a user saw

The owner of a namespace got `NamespaceNotFoundException` for it until it had a table, and then a descriptor without its configuration. Another owner's tables and snapshots were said not to exist.

## Cause

Lists show a caller only what it may read, and the client took absence from a list for absence from the cluster.

## Fix

The client asks for the very table, which is answered or denied. That goes for the table of namespaces too, so to describe one takes `read` on `hbase..namespace`. Creating and listing a namespace's tables do not need that.
A snapshot that the caller is not shown is left to the operation on it, which the cluster refuses as missing or as forbidden.

## Test

`AccessDeniedTest`.
