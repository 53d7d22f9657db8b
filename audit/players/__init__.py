"""The players' stories: what honest players on far lines are sent, while parts fail."""
