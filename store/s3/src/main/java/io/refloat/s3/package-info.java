/** Backups in S3, through the AWS SDK. No module depends on this one: it is an add-on. */
package io.refloat.s3;
