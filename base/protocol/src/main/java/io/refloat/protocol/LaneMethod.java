package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.grpc.ServerMethodDefinition;
import java.util.function.Consumer;

/**
 * A method that lanes may carry.
 *
 * @param screen sees each request before it is parsed, and throws to end the connection
 */
public record LaneMethod<Q, R>(ServerMethodDefinition<Q, R> served, Consumer<ByteString> screen) {}
