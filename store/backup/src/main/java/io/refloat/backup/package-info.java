/**
 * Backups outside the cluster. A {@link io.refloat.backup.BackupRepository} lays them out in an
 * {@link io.refloat.backup.ObjectStore}, which is a folder or a bucket, and needs no cluster to
 * list, verify or delete them. Each server has a {@link io.refloat.backup.FileCopier}.
 */
package io.refloat.backup;
