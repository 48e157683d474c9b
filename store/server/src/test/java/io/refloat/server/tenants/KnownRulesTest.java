package io.refloat.server.tenants;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.tenants.RulesNews;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KnownRulesTest {
  private final KnownRules known = new KnownRules();
  private final List<Long> followed = new ArrayList<>();

  @BeforeEach
  void follow() {
    known.follow(rules -> followed.add(rules.getStamp().getVersion()));
  }

  @Test
  void aLateAnswerTakesNothingBack() {
    known.learn(news(2, 5));
    known.learn(news(2, 4));
    known.learn(news(1, 9));
    known.learn(RulesNews.getDefaultInstance());

    assertThat(followed).containsExactly(0L, 5L);
  }

  @Test
  void aSuccessorWhoseLogHasLostItsEndIsBelieved() {
    known.learn(news(2, 5));
    known.learn(news(3, 4));
    known.learn(news(2, 6));

    assertThat(followed).containsExactly(0L, 5L, 4L);
  }

  private static RulesNews news(long generation, long version) {
    var news = RulesNews.newBuilder().setGeneration(generation);
    news.getRulesBuilder().getStampBuilder().setVersion(version);
    return news.build();
  }
}
