# A client whose connections were all half open waited 20 s

Id: CL19. Status: fixed.

Found by: an independent test of the client at `67bf8071`.

**How it showed.** Proxies froze all of a client's connections, as a firewall that forgets them does, and let new ones through. The next read took 20 s.

**Cause.** A new connection was tried only once another node had vouched for the peer, and that was asked over connections which were silent too. Only gRPC's keep-alive ended the wait.

**Fix.** After 3 s of silence, `PeerPath` tries a new connection on nobody's word. It still replaces the old one only if the new one answers twice while the old stays silent. That needed [progress to count as a sign of life](slow-links-timed-out.md), or it would have cut off every slow transfer.

**Test.** `PeerPathsTest.aHalfOpenConnectionIsReplacedWithNobodysHelp` was seen to fail.

**Cost.** A peer that is paused or down gets a further connection from each caller at each search from then on, at growing intervals.
