package health.nivara.quorate;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** Maps Java's names to the snake case of modules. It omits null, which the HTTP API refuses, and never rounds a fraction. */
final class Json {
  static final ObjectMapper MAPPER = JsonMapper.builder()
      .annotationIntrospector(new RecordIntrospector())
      .disable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
      .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
      .serializationInclusion(JsonInclude.Include.NON_NULL)
      .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
      .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
      .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, DeserializationFeature.ACCEPT_FLOAT_AS_INT)
      .build();

  private Json() {}

  /** Before version 2.15, Jackson does not apply a naming strategy to the constructor of a record. */
  private static final class RecordIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public PropertyName findNameForDeserialization(Annotated member) {
      PropertyName annotated = super.findNameForDeserialization(member);
      if (annotated != null || !(member instanceof AnnotatedParameter parameter) || !parameter.getDeclaringClass().isRecord()) {
        return annotated;
      }
      RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
      Object[] types = Arrays.stream(components).map(RecordComponent::getType).toArray();
      if (!(parameter.getMember() instanceof Constructor<?> constructor) || !Arrays.equals(constructor.getParameterTypes(), types)) {
        return null;
      }
      return new PropertyName(new PropertyNamingStrategies.SnakeCaseStrategy().translate(components[parameter.getIndex()].getName()));
    }
  }
}
