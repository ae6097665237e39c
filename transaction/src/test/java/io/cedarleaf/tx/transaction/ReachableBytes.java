package io.cedarleaf.tx.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Estimates the memory of an object graph. Of the JDK's collections, it counts the elements. */
public final class ReachableBytes {
  private static final int OBJECT_BYTES = 32;

  private ReachableBytes() {}

  /** Follows no reference to an instance of excludedTypes. */
  public static long measureGraph(Object root, List<Class<?>> excludedTypes)
      throws IllegalAccessException {
    return listObjects(root, excludedTypes).stream()
        .mapToLong(object -> OBJECT_BYTES + getContentBytes(object))
        .sum();
  }

  /** Returns the objects that measureGraph counts. */
  static List<Object> listObjects(Object root, List<Class<?>> excludedTypes)
      throws IllegalAccessException {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    var pending = new ArrayDeque<>(List.of(root));
    var objects = new ArrayList<Object>();
    while (!pending.isEmpty()) {
      Object object = pending.remove();
      objects.add(object);
      for (Object child : listChildren(object)) {
        if (child != null
            && excludedTypes.stream().noneMatch(type -> type.isInstance(child))
            && visited.add(child)) {
          pending.add(child);
        }
      }
    }
    return objects;
  }

  private static long getContentBytes(Object object) {
    return switch (object) {
      case byte[] bytes -> bytes.length;
      case long[] longs -> (long) Long.BYTES * longs.length;
      case String text -> text.length();
      case ByteString bytes -> bytes.size();
      case MessageLite message -> message.getSerializedSize();
      default -> object.getClass().isArray() ? (long) Integer.BYTES * Array.getLength(object) : 0;
    };
  }

  private static Collection<?> listChildren(Object object) throws IllegalAccessException {
    if (object instanceof Object[] array) {
      return Arrays.asList(array);
    } else if (object instanceof MessageLite) {
      return List.of();
    } else if (object.getClass().getModule().isNamed()) {
      return switch (object) {
        case Collection<?> elements -> elements;
        case Map<?, ?> map -> List.of(map.keySet(), map.values());
        default -> List.of();
      };
    }
    List<Object> children = new ArrayList<>();
    for (Class<?> type = object.getClass();
        !type.getModule().isNamed();
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          children.add(field.get(object));
        }
      }
    }
    return children;
  }
}
