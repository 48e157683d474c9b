# Prints one line for each failure in the log of a suite that has failed. Takes the variables suite and host.

function report(what, why) {
  print "dev: FAILED " suite ": " what substr(why, 1, 400) "; " host
  reported = 1
}

function end_test() {
  if (test != "") report(test " ", verdict != "" ? verdict : message)
  test = verdict = message = ""
}

# Surefire ends each module with a list, in which a failure's message can take many lines.
/^\[ERROR\] (Failures|Errors): *$/ { listing = 1; next }
/^\[ERROR\] Tests run:/ { end_test(); listing = 0 }
listing && /^\[ERROR\]   [A-Z]/ { end_test(); test = $2; sub(/^\[ERROR\] +[^ ]+ */, "") }
listing && length(message) < 400 { message = message " " $0; gsub(/[ \t]+/, " ", message); sub(/^ /, "", message) }

# A drill's last words have its seed and its first violation.
/failed with seed/ && verdict == "" { verdict = $0; sub(/.*failed with seed/, "seed", verdict); drill = verdict }
!listing { verdict = "" }
/^\[(ERROR|WARNING)\] .*\.java/ && complaint == "" { complaint = $0 }
/[^ ]/ && !/^\[INFO\]/ { last = $0 }

END {
  end_test()
  if (!reported) report("", drill != "" ? drill : complaint != "" ? complaint : last)
}
