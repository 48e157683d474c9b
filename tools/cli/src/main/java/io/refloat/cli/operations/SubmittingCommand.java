package io.refloat.cli.operations;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import java.io.IOException;
import picocli.CommandLine.Parameters;

/** A command that submits one operation on the table named by its first argument. */
abstract class SubmittingCommand extends OperationCommand {
  @Parameters(index = "0", paramLabel = "TABLE")
  private String table;

  abstract OperationRequest request(String table, Admin admin) throws IOException;

  @Override
  final OperationRequest request(Admin admin) throws IOException {
    return request(table, admin);
  }
}
