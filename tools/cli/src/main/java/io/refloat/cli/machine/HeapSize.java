package io.refloat.cli.machine;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The size of a heap, written as the JVM's own options have it. */
record HeapSize(long mib) {
  private static final Pattern WRITTEN = Pattern.compile("(?i)([1-9]\\d{0,6})([mg])");

  static final class Parser implements ITypeConverter<HeapSize> {
    @Override
    public HeapSize convert(String text) {
      Matcher size = WRITTEN.matcher(text);
      if (!size.matches()) {
        throw new TypeConversionException("'" + text + "' is not a size such as 512m or 2g");
      }
      long number = Long.parseLong(size.group(1));
      return new HeapSize(size.group(2).equalsIgnoreCase("g") ? number << 10 : number);
    }
  }
}
