package io.refloat.cli.tenants;

import io.refloat.client.Admin;
import io.refloat.client.GrantChange;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.access.AccessRules;
import io.refloat.protocol.security.Grants;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code refloat revoke}. */
@Command(
    name = "revoke",
    description = "Withdraw a grant, also from scans and connections that are open.",
    footer = "refloat revoke team-a 'team-a.*'")
public final class RevokeCommand extends RuleCommand {
  @Parameters(index = "0", paramLabel = "CALLER", description = "The name in its certificate.")
  private String caller;

  @Parameters(
      index = "1",
      paramLabel = "PATTERN",
      description = "As 'refloat grant list' shows it.")
  private String pattern;

  @Override
  OperationRequest request() {
    return GrantChange.revoke(caller, pattern);
  }

  @Override
  List<String> notes(Admin admin) {
    AccessRules rules = admin.rules().getRules().getAccess();
    Stream<String> overlaps =
        new Grants(rules)
            .of(caller).stream()
                .filter(
                    it ->
                        Grants.matches(it.getPattern(), pattern)
                            || Grants.matches(pattern, it.getPattern()))
                .map(
                    it ->
                        "%s may still %s %s."
                            .formatted(caller, Grants.wordFor(it.getLevel()), it.getPattern()));
    return Stream.concat(overlaps, AccessCommand.unlessEnforced(rules).stream()).toList();
  }
}
