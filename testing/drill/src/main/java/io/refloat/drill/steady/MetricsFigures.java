package io.refloat.drill.steady;

import java.util.List;

/**
 * What a {@link MetricsDrill} measured. Times are medians.
 *
 * @param diskBytesPerClientByte all copies of the log, the runs and the files, for each byte of the
 *     points' keys, qualifiers, timestamps and values
 * @param fileNodeBytesPerClientByte the same without the catalog's members
 * @param bytesPerPoint in one copy of the files, as the servers' own compactions and a last flush
 *     have left them
 * @param compactedBytesPerPoint the same after {@code table compact}
 * @param hourMs to read an hour of 200 series
 * @param lastFiveMinutesMs to read the end of that hour, by its timestamps
 * @param oneRowMs to read an hour of one series
 */
public record MetricsFigures(
    int series,
    long points,
    long pointsPerS,
    long pointsPerCpuS,
    double diskBytesPerClientByte,
    double fileNodeBytesPerClientByte,
    double bytesPerPoint,
    double compactedBytesPerPoint,
    double hourMs,
    double lastFiveMinutesMs,
    double oneRowMs,
    long scannedPointsPerS,
    List<String> options) {}
