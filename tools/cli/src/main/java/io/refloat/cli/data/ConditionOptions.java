package io.refloat.cli.data;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Verdict;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** What the commands that change a row share: a test on which the change depends. */
final class ConditionOptions {
  @Option(
      names = "--if",
      arity = "3",
      paramLabel = TestText.LABEL,
      hideParamSyntax = true,
      description = "Only if that column's newest value passes. " + TestText.OPERATORS + ".")
  private List<String> test = new ArrayList<>();

  @Option(names = "--or-missing", description = "With --if: also if that column holds nothing.")
  private boolean orMissing;

  /** Fails if the change has a condition that is not met. */
  WriteResult write(Table table, RowChange change) {
    TestText.parse(test, orMissing).forEach(change::onlyIf);
    WriteResult result = table.write(change);
    if (!result.applied()) {
      throw new CommandFailure(
          "the condition was not met, so nothing was written", Verdict.CONDITION_NOT_MET);
    }
    return result;
  }
}
