/*
 * One read on a server that is being fenced. Its answer must have been true at some moment between
 * the request's arrival and the reply.
 *
 * The cell may expire at any time. That is a fact only once a horizon hides it, which the server
 * can log only until it is fenced. The heir then writes the cell anew. The round of confirmation
 * and the read are in any order, or overlap.
 *
 * Each switch plants a mistake, which the search must find.
 */
mtype = { old, absent, new };

bool revoked[3];
bool expired, horizon, overwritten;
bool arrived, asked;
bool wasTrue[4];
byte yeses;

#define note wasTrue[(overwritten -> new : (horizon -> absent : old))] = arrived
#define anyRevoked (revoked[0] || revoked[1] || revoked[2])

/* One witness is enough for a seal. */
active proctype heir() {
  if
  :: revoked[0] = true
  :: revoked[1] = true
  :: revoked[2] = true
  fi;
  atomic { overwritten = true; note }
}

active proctype time() { expired = true }

active proctype client() { atomic { arrived = true; note } }

active proctype round() {
#ifndef SHARE_A_ROUND_THAT_IS_UNDER_WAY
  arrived;
#endif
  yeses = yeses + !revoked[0];
  yeses = yeses + !revoked[1];
  yeses = yeses + !revoked[2];
  asked = true
}

active proctype server() {
  mtype answer;
  byte needed = 3;
  bool mayHide;
  arrived;
  answer = (expired -> absent : old);
  atomic { horizon = answer == absent && !anyRevoked; note }
  mayHide = horizon;
#ifdef HIDE_WITHOUT_A_HORIZON
  mayHide = true;
#endif
#ifdef MOST_COPIES_ARE_ENOUGH
  needed = 2;
#endif
  asked;
  if
  :: yeses >= needed && (answer == old || mayHide) -> assert(wasTrue[answer])
  :: else
  fi
}
