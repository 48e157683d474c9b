package io.refloat.console;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes every response of the console, so that none can lack the protective headers. */
final class Responses {
  /** With no folders and no dots, no request can name any other resource. */
  private static final Pattern ASSET = Pattern.compile("/([a-z]+\\.(html|js|css|svg))");

  private static final String JSON = "application/json";
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .registerModule(new SimpleModule().addSerializer(Message.class, new MessageSerializer()));

  private Responses() {}

  static FullHttpResponse asset(String path) {
    Matcher name = ASSET.matcher(path.equals("/") ? "/index.html" : path);
    try (InputStream in =
        name.matches() ? Responses.class.getResourceAsStream(name.group(1)) : null) {
      if (in == null) {
        throw new HttpFailure(HttpResponseStatus.NOT_FOUND, "there is no such page");
      }
      return of(HttpResponseStatus.OK, TYPES.getOrDefault(name.group(2), ""), in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static FullHttpResponse json(byte[] encoded) {
    return of(HttpResponseStatus.OK, JSON, encoded);
  }

  static FullHttpResponse failure(HttpFailure failure) {
    return of(failure.status, JSON, encode(Map.of("error", String.valueOf(failure.getMessage()))));
  }

  /** One at a time, so that however many look, encoding takes one processor at most. */
  static synchronized byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FullHttpResponse of(HttpResponseStatus status, String type, byte[] body) {
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, type + "; charset=utf-8");
    BrowserGuard.protect(response.headers());
    return response;
  }

  /**
   * Writes every field of a message, so one that is added to the protocol reaches the page at once.
   * Unlike protobuf's own JSON, numbers stay numbers, enums are in lower case, and bytes in hex.
   */
  private static final class MessageSerializer extends JsonSerializer<Message> {
    @Override
    public void serialize(Message message, JsonGenerator out, SerializerProvider others)
        throws IOException {
      out.writeStartObject();
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        if (!field.hasPresence() || message.hasField(field)) {
          others.defaultSerializeField(field.getName(), plain(message.getField(field)), out);
        }
      }
      out.writeEndObject();
    }

    private static Object plain(Object value) {
      return switch (value) {
        case ByteString bytes -> HexFormat.of().formatHex(bytes.toByteArray());
        case EnumValueDescriptor constant -> constant.getName().toLowerCase(Locale.ROOT);
        case List<?> list -> list.stream().map(MessageSerializer::plain).toList();
        default -> value;
      };
    }
  }
}
