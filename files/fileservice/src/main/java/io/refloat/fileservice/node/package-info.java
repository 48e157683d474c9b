/**
 * A file node: one disk's worth of copies of segments. It knows nothing of names, logs or other
 * copies. What makes fencing work is what it keeps <em>only in memory</em>: see {@code LiveCopy}.
 * Start at {@link io.refloat.fileservice.node.FileNode}; the calls are in {@code file_node.proto}.
 */
package io.refloat.fileservice.node;
