# Shard maps for thousands of clients

`drill fleet` now says when its followers knew the heirs. Beyond Tidewell's 240,000 shards it makes further tables of 2,500, and each follower follows the large table and one other.
