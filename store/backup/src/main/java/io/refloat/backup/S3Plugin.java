package io.refloat.backup;

import java.io.IOException;

/** What the add-on {@code s3} offers. Only a process that opens a bucket sees AWS's classes. */
public interface S3Plugin {
  /** The objects whose keys begin with {@code prefix}, which is empty or ends in a slash. */
  ObjectStore open(String bucket, String prefix) throws IOException;
}
