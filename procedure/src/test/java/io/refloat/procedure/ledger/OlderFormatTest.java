package io.refloat.procedure.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import io.refloat.procedure.lab.LabDomain;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class OlderFormatTest {
  private static final ProcedureId ENDED = new ProcedureId(1);
  private static final ProcedureId LIVE = new ProcedureId(2);

  @Test
  void aSnapshotFromBeforeFingerprintsIsStillRead() throws IOException {
    var out = new Encoder().int64(2).int64(77);
    out.int32(1).id(LIVE).id(null).text("live").bytes(new byte[3]).flag(false).int64(9).int64(8);
    out.flag(false).int32(0).flag(false).flag(false);
    out.optionalText(null).optionalText(null).optionalText(null);
    out.int32(1).id(ENDED).text("kind").text("description").int64(7);
    out.id(null).text("ended").optionalText("why").int64(6).int64(5);
    out.id(ENDED).text("ada").id(LIVE).text("bob");
    var domain = new LabDomain();
    var snapshot = new ByteArrayOutputStream();
    snapshot.write(new Encoder().bytes(out.take()).take());
    domain.writeSnapshot(domain.emptyState(), snapshot);

    var ledger =
        SnapshotFormat.read(
            domain, Retention.DEFAULT, new ByteArrayInputStream(snapshot.toByteArray()));

    assertThat(ledger.clock()).isEqualTo(77);
    assertThat(ledger.submitted(Token.of("live", new byte[1]))).contains(LIVE);
    assertThat(ledger.submitted(Token.of("ended", new byte[1]))).contains(ENDED);
    assertThat(ledger.progress(LIVE).submitter()).isEqualTo("bob");
    assertThat(ledger.outcomes().values())
        .singleElement()
        .matches(it -> it.submitter().equals("ada") && "why".equals(it.abortReason()));
  }
}
